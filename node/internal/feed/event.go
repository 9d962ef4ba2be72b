package feed

import (
	"fmt"
	"strconv"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/results"
)

// An Event is shared by all subscribers, so none may change what it gives. The first who needs its attributes or its text makes them.
type Event struct {
	Data cmttypes.TMEventData

	kind          string
	listed, spelt sync.Once
	attributes    map[string][]string
	text          []byte
	err           error
}

func newEvent(kind string, data cmttypes.TMEventData) *Event { return &Event{Data: data, kind: kind} }

// Text is what follows the query in a subscriber's message.
func (e *Event) Text() ([]byte, error) {
	e.spelt.Do(func() { e.text, e.err = results.EncodeEvent(e.Data, e.Attributes()) })
	return e.text, e.err
}

// Attributes are those that CometBFT's bus would give it.
func (e *Event) Attributes() map[string][]string {
	e.listed.Do(func() {
		e.attributes = map[string][]string{}
		switch data := e.Data.(type) {
		case cmttypes.EventDataNewBlock:
			e.list(data.ResultFinalizeBlock.Events)
		case cmttypes.EventDataNewBlockEvents:
			e.list(data.Events)
		case cmttypes.EventDataTx:
			e.list(data.Result.Events)
			e.add(cmttypes.TxHashKey, fmt.Sprintf("%X", cmttypes.Tx(data.Tx).Hash()))
			e.add(cmttypes.TxHeightKey, strconv.FormatInt(data.Height, 10))
		}
		e.add(cmttypes.EventTypeKey, e.kind)
	})
	return e.attributes
}

func (e *Event) list(events []abci.Event) {
	for _, event := range events {
		for _, attribute := range event.Attributes {
			if event.Type != "" && attribute.Key != "" {
				e.add(event.Type+"."+attribute.Key, attribute.Value)
			}
		}
	}
}

func (e *Event) add(tag, value string) { e.attributes[tag] = append(e.attributes[tag], value) }
