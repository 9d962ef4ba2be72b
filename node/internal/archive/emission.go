package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/merkle"
	cmtcrypto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	cmt "github.com/cometbft/cometbft/types"
)

// emissionsOf collects the packet events of an executed block.
func emissionsOf(block *abci.RequestFinalizeBlock, results *abci.ResponseFinalizeBlock) ([]Emission, error) {
	var emissions []Emission
	var txTree, resultTree merkleTree
	for i, result := range results.TxResults {
		packets := packetsIn(result.Events)
		awaits := awaitsReply(block.Txs[i], result, packets)
		if !result.IsOK() || len(packets) == 0 && !awaits {
			continue
		}
		if txTree == nil {
			txTree, resultTree = treesOf(block.Txs, results.TxResults)
		}
		emissions = append(emissions, Emission{Height: block.Height, Packets: packets, AwaitsReply: awaits, Tx: &ProvenTx{
			Bytes: block.Txs[i], Proof: txTree.prove(i), Landmarks: landmarksOf(i, block.Txs, txTree),
			Data: result.Data, GasWanted: result.GasWanted, GasUsed: result.GasUsed, ResultProof: resultTree.prove(i),
		}})
	}
	if packets := packetsIn(results.Events); len(packets) > 0 {
		emissions = append(emissions, Emission{Height: block.Height, Packets: packets})
	}
	return emissions, nil
}

func treesOf(txs [][]byte, results []*abci.ExecTxResult) (txTree, resultTree merkleTree) {
	txTree = merkleTreeOf(len(txs), func(b []byte, i int) []byte {
		key := cmt.Tx(txs[i]).Key()
		return append(b, key[:]...)
	})
	return txTree, merkleTreeOf(len(results), func(b []byte, i int) []byte {
		r := results[i]
		hashed, _ := (&abci.ExecTxResult{Code: r.Code, Data: r.Data, GasWanted: r.GasWanted, GasUsed: r.GasUsed}).Marshal() // it cannot fail
		return append(b, hashed...)
	})
}

// result returns the part of the transaction's result that the next header commits to.
func (tx *ProvenTx) result() *abci.ExecTxResult {
	return &abci.ExecTxResult{Data: tx.Data, GasWanted: tx.GasWanted, GasUsed: tx.GasUsed}
}

// verify checks that the transaction is at its index in trustedHeader's block, and succeeded there.
func (tx *ProvenTx) verify(trustedHeader, trustedChild *cmt.Header) error {
	if tx.Proof.Index != tx.ResultProof.Index || tx.Proof.Total != tx.ResultProof.Total {
		return errors.New("the result is another transaction's")
	}
	result, err := tx.result().Marshal()
	if err != nil {
		return err
	}
	if err := verifyLeaf(&tx.Proof, trustedHeader.DataHash, cmt.Tx(tx.Bytes).Hash()); err != nil {
		return err
	}
	return errors.Join(tx.verifyIndex(trustedHeader.DataHash), verifyLeaf(&tx.ResultProof, trustedChild.LastResultsHash, result))
}

func verifyLeaf(untrusted *cmtcrypto.Proof, root, leaf []byte) error {
	proof, err := merkle.ProofFromProto(untrusted)
	if err != nil {
		return err
	}
	return proof.Verify(root, leaf)
}

// provenPackets returns those of a peer's packets that can be shown to be the chain's, and an error
// if one is shown not to be. wanted maps each packet that was asked for to its commitment in state.
// Each packet is left with only what its commitment and its route cover.
//
// A send's commitment covers the whole packet. An acknowledgement's covers only the reply, so the
// packet must also be one that provenTx, which may be nil, delivered.
func provenPackets(untrusted []Packet, provenTx *ProvenTx, route Route, wanted map[PacketID][]byte) ([]Packet, error) {
	var delivered []delivery
	if provenTx != nil {
		delivered = deliveredBy(provenTx.Bytes, provenTx.Data)
	}
	var proven []Packet
	for n := range untrusted {
		packet := &untrusted[n]
		if packet.Route = route; !packet.ID.isV2() {
			packet.Envelope = nil // no commitment would cover it
		}
		if !bytes.Equal(packet.commitment(), wanted[packet.ID]) {
			return nil, fmt.Errorf("packet %v does not match a commitment that was asked for", &packet.ID)
		}
		if !packet.ID.Acknowledged {
			packet.Acknowledgement = nil
			proven = append(proven, *packet)
			continue
		}
		// It may have been written after the delivery: see [store.wasDelivered].
		i := slices.IndexFunc(delivered, func(d delivery) bool { return d.id == packet.ID })
		if i < 0 {
			continue
		}
		if !bytes.Equal(delivered[i].sendCommitment, packet.sendCommitment()) {
			return nil, fmt.Errorf("packet %v is not the one that was delivered", &packet.ID)
		}
		proven = append(proven, *packet)
	}
	return proven, nil
}
