package datadir

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"example.org/changeover/internal/chunkdir"
	"example.org/changeover/internal/durable"
)

// A checkpoint is fetched into the chunked store itself, which unmakes the state that was there. So a store that may be wanted
// again is copied first. The copy is put back if the skip is undone, and set aside with the rest if that is completed.
const (
	spare      = "chunked-spare.db"
	spareDraft = "chunked-draft.db"
	// twin has the store's landmarks and a made-up name, the same in the store and in its copy.
	twin = label + "-spare"
	// spareSlack is left free, or the node would end for a full disk at each attempt.
	spareSlack = 64 << 20
)

// NeedsSpare reports whether the store holds a state, of which there is no copy yet.
func (d *Data) NeedsSpare() bool {
	return d.Has(Chunked) && !chunkdir.IsEmpty(d.Path(Chunked)) && !d.Has(spare)
}

// MakeSpare makes that copy. The store must be closed. There must be room for so many times its size.
func (d *Data) MakeSpare(times int64) error {
	if err := durable.WriteFile(d.Path(Chunked, twin), append(d.landmarks(Chunked), rand.Text()...)); err != nil {
		return err
	}
	files, err := os.ReadDir(d.Path(Chunked))
	if err != nil {
		return err
	}
	need := int64(spareSlack)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			need += times * info.Size()
		}
	}
	if free, err := d.freeForStore(); err == nil && free < need {
		return fmt.Errorf("there is no room for a copy of %s, which is kept until another state has come: free %d MB more",
			d.Path(Chunked), (need-free)>>20+1)
	}
	draft := d.Path(spareDraft)
	defer os.RemoveAll(draft)
	if err := errors.Join(os.RemoveAll(draft), durable.MkdirAll(draft)); err != nil {
		return err
	}
	for _, file := range files {
		if file.Type().IsRegular() {
			if err := copyFile(d.Path(Chunked, file.Name()), filepath.Join(draft, file.Name())); err != nil {
				return err
			}
		}
	}
	if err := durable.Sync(draft); err != nil {
		return err
	}
	return move(draft, d.Path(spare))
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Sync(), copied.Close())
}

// HasSpare reports whether there is a copy.
func (d *Data) HasSpare() bool { return d.Has(spare) }

// RestoreSpare puts the copy in the place of the store, which must be closed. A store of which it is no copy is kept, and so is one that is in doubt.
func (d *Data) RestoreSpare() error {
	ofStore, unread := os.ReadFile(d.Path(Chunked, twin))
	ofSpare, _ := os.ReadFile(d.Path(spare, twin))
	if d.holdsData(Chunked) && (d.storeInDoubt || unread != nil && !errors.Is(unread, fs.ErrNotExist) || !bytes.Equal(ofStore, ofSpare)) {
		if err := d.keep(d.freeKeptFolder(), errPartial, Chunked); err != nil {
			return err
		}
	}
	d.storeInDoubt = false
	return replace(d.Path(Chunked), d.Path(spare))
}

// SetSpareAside makes any copy the former state. As ever, the first of those is the one that is kept.
func (d *Data) SetSpareAside() error {
	if d.HasSpare() && !d.HasSetAside(Chunked) {
		return move(d.Path(spare), d.Path(setAside, Chunked))
	}
	return errors.Join(os.RemoveAll(d.Path(spare)), os.RemoveAll(d.Path(spareDraft)))
}
