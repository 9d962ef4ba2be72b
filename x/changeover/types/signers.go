package types

import (
	"fmt"
	"slices"

	"example.org/changeover/handoff"
)

// PageHeights is how many commits a [MissedPage] covers.
const PageHeights = 1024

func validateRecords(records []SignerRecord, pages []MissedPage) error {
	pages = slices.Clone(pages)
	for _, record := range records {
		if len(record.Address) != len(handoff.Address{}) || record.Missed < 0 {
			return fmt.Errorf("the record of %X has a wrong address, or a negative count", record.Address)
		}
		if len(record.Latest.Bits) > 0 {
			pages = append(pages, record.Latest)
		}
	}
	return validatePages(pages)
}

func (s SigningInfos) validate() error {
	for _, info := range s.Infos {
		wellAddressed := len(info.Validator) == len(handoff.Address{}) && len(info.Address) == len(handoff.Address{})
		if !wellAddressed || info.IndexOffset < 0 || info.MissedBlocksCounter < 0 {
			return fmt.Errorf("the signing info of %X has a wrong address, or a negative count", info.Address)
		}
	}
	return validatePages(s.Bitmaps)
}

func validatePages(pages []MissedPage) error {
	for _, page := range pages {
		if len(page.Address) != len(handoff.Address{}) || page.Number < 0 || len(page.Bits) != PageHeights/8 {
			return fmt.Errorf("page %d of the missed blocks of %X is malformed", page.Number, page.Address)
		}
	}
	return nil
}
