package evidence

import (
	"cmp"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
)

// poolDB is the pool's database. Every way into the pool ends here, that of the votes which consensus has seen too.
type poolDB struct {
	dbm.DB
	blockDB dbm.DB
	states  comet.StateStore

	mu    sync.Mutex // is held from the test of a piece until it is written
	known offences
}

// blocks returns the block store as it now is. Each one keeps its own idea of the height.
func (p *poolDB) blocks() *comet.BlockStore { return comet.NewBlockStore(p.blockDB) }

func (p *poolDB) want(evidence cmttypes.Evidence) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.known.want(evidence)
}

// Set fails for a piece that must not become pending, and the pool then neither counts it nor passes it on.
func (p *poolDB) Set(key, value []byte) error {
	if key[0] == committed {
		return nil // record has written it, if a block has the piece
	}
	evidence, err := decode(value)
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if has, err := p.Has(keyOf(committed, evidence)); has || err != nil {
		return cmp.Or(err, errNothingNew)
	}
	if err := p.known.want(evidence); err != nil && p.known.pending[string(key)] == nil {
		return err
	}
	if err = p.DB.Set(key, value); err == nil {
		p.known.pending[string(key)] = evidence
	}
	return err
}

// Delete is of a pending piece that has been committed, or has expired.
func (p *poolDB) Delete(key []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.known.pending, string(key))
	return p.DB.Delete(key)
}

// record marks a block's evidence as committed, with one sync. That comes after the block is saved and before the state is,
// so a crash or a power cut can cost only the last block's records.
//
// A record has the height of the first block to carry the piece, where CometBFT puts that of the offence and never reads it.
func (p *poolDB) record(height int64, list cmttypes.EvidenceList) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	batch := p.NewBatch()
	defer batch.Close()
	for _, evidence := range list {
		for _, one := range offencesIn(evidence) {
			p.known.committed.Add(one)
		}
		earlier, err := p.Get(keyOf(committed, evidence))
		if err == nil && earlier == nil {
			err = batch.Set(keyOf(committed, evidence), encodeHeight(height))
		}
		if err != nil {
			return err
		}
	}
	return batch.WriteSync()
}

func decode(value []byte) (cmttypes.Evidence, error) {
	var piece cmtproto.Evidence
	if err := piece.Unmarshal(value); err != nil {
		return nil, err
	}
	return cmttypes.EvidenceFromProto(&piece)
}

func encodeHeight(height int64) []byte {
	encoded, _ := (&gogotypes.Int64Value{Value: height}).Marshal() // it cannot fail
	return encoded
}
