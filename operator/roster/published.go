package roster

import (
	"context"
	"errors"
	"fmt"
	"path"

	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/module/listing"
	"example.org/changeover/internal/overview"
	"example.org/changeover/internal/textfile"
)

// mostPublished bounds what one index can have us fetch.
const mostPublished = 2000

// Published reads listings that need nobody to give them power, as those of a followed chain's validators do. The place is a folder
// of them, one that ends in .json, or a file or URL that names one on each line. It returns all that are true, beside what is wrong with the rest.
func Published(ctx context.Context, place, chain string) (found []*listing.Listing, _ error) {
	locations, err := locationsAt(ctx, place)
	members, failures := make([]Member, len(locations)), make([]error, len(locations))
	var group errgroup.Group
	group.SetLimit(atOnce)
	for i, location := range locations {
		members[i].location = location
		group.Go(func() error {
			if err := members[i].fetch(ctx, chain); err != nil {
				name := location
				if isURL(location) { // there may be a key in its path
					name = nameOf(location) + "/…/" + path.Base(shown(location))
				}
				failures[i] = fmt.Errorf("%s: %s", overview.Plain(name), overview.Plain(err.Error()))
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
	for _, m := range members {
		if m.Listing != nil {
			found = append(found, m.Listing)
		}
	}
	return found, errors.Join(append(failures, err)...)
}

func locationsAt(ctx context.Context, place string) (locations []string, amiss error) {
	if files, isFolder := listingsIn(place); isFolder {
		return files, nil
	}
	if isJSON(shown(place)) {
		return []string{place}, nil
	}
	text, err := readAll(ctx, place)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", nameOf(place), err)
	}
	for at, line := range textfile.Lines(string(text)) {
		if len(locations) == mostPublished {
			return locations, fmt.Errorf("%s names more than %d listings", nameOf(place), mostPublished)
		}
		if location, err := resolve(place, line); err == nil {
			locations = append(locations, location)
		} else if amiss == nil {
			amiss = fmt.Errorf("%s, line %d: %w", nameOf(place), at, err)
		}
	}
	return locations, amiss
}
