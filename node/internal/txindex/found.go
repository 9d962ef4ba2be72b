package txindex

import (
	"errors"
	"slices"
)

// mostPageBytes bounds an answer that has more than one match.
const mostPageBytes = 32 << 20

// ErrPageTooLarge never refuses a page of one.
var ErrPageTooLarge = errors.New("the page would be over 32 MB: ask for fewer results on each")

// Paging says which of a search's matches are wanted. The others are only counted.
type Paging struct {
	Skip, Size  int
	NewestFirst bool
}

// Found is one page of matches.
type Found[T any] struct {
	Page  []T
	Total int
	bytes int // of the transactions on the page
}

// count takes matches in the order of the paging, and loads only those on the page.
func (f *Found[T]) count(paging Paging, load func() (T, error)) error {
	if f.Total++; f.Total <= paging.Skip || len(f.Page) == paging.Size {
		return nil
	}
	match, err := load()
	if err != nil {
		return err
	}
	f.Page = append(f.Page, match)
	if sized, ok := any(match).(interface{ Size() int }); ok {
		if f.bytes += sized.Size(); f.bytes > mostPageBytes && len(f.Page) > 1 {
			return ErrPageTooLarge
		}
	}
	return nil
}

func countAll[K, T any](f *Found[T], oldestFirst []K, paging Paging, load func(K) (T, error)) error {
	for _, key := range ordered(oldestFirst, paging.NewestFirst) {
		if err := f.count(paging, func() (T, error) { return load(key) }); err != nil {
			return err
		}
	}
	return nil
}

// PageOf is for a search that has listed its matches. It may reorder that list.
func PageOf[K, T any](oldestFirst []K, paging Paging, load func(K) (T, error)) (found Found[T], err error) {
	err = countAll(&found, oldestFirst, paging, load)
	return found, err
}

// ordered works in place.
func ordered[T any](oldestFirst []T, newestFirst bool) []T {
	if newestFirst {
		slices.Reverse(oldestFirst)
	}
	return oldestFirst
}
