package programs

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// publishListings gives a courier a folder of the hub's validators' listings, if the chain is to follow them.
func (pr *Programs) publishListings(courier *layout.Process) (places []string, _ error) {
	if !slices.Contains(pr.Scenario.Plan.Route, scenario.FromFollow) {
		return nil, nil
	}
	folder := filepath.Join(pr.Home(courier), "listings")
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return nil, err
	}
	for _, validator := range pr.Layout.Hub.Founders() {
		entry, err := pr.Layout.Listing(validator)
		if err != nil {
			return nil, err
		}
		text, err := json.Marshal(entry)
		if err == nil {
			err = os.WriteFile(filepath.Join(folder, entry.Name+".json"), text, 0o600)
		}
		if err != nil {
			return nil, err
		}
	}
	return []string{folder}, nil
}
