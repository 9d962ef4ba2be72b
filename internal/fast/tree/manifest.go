package tree

import (
	storetypes "cosmossdk.io/store/types"
)

// Root is a tree's name and hash. An empty tree has the hash of no bytes.
type Root struct {
	Name string
	Hash Hash
}

// Manifest names the whole state at a version. Its roots are sorted by name.
type Manifest struct {
	Version int64
	Roots   []Root
}

// AppHash is the hash that the SDK's own multistore gives to these trees. It does not cover the version.
func (m Manifest) AppHash() []byte {
	info := storetypes.CommitInfo{StoreInfos: make([]storetypes.StoreInfo, len(m.Roots))}
	for i := range m.Roots {
		info.StoreInfos[i] = storetypes.StoreInfo{Name: m.Roots[i].Name, CommitId: storetypes.CommitID{Hash: m.Roots[i].Hash[:]}}
	}
	return info.Hash()
}

// Encode is the inverse of DecodeManifest.
func (m Manifest) Encode() []byte {
	b := appendNumber(nil, m.Version)
	for _, root := range m.Roots {
		b = append(appendField(b, root.Name), root.Hash[:]...)
	}
	return b
}

// DecodeManifest reads a manifest from a peer. The caller must still compare its AppHash with a trusted one.
func DecodeManifest(b []byte) (Manifest, error) {
	d := decoder{rest: b}
	m := Manifest{Version: d.number()}
	for d.more() {
		m.Roots = append(m.Roots, Root{Name: string(d.field()), Hash: d.hash()})
	}
	if err := d.end(); err != nil {
		return Manifest{}, forged("manifest: %w", err)
	}
	return m, m.validate()
}

// validate refuses a repeated name above all: the app hash covers only the last root of each name.
func (m Manifest) validate() error {
	if m.Version < 1 || m.Version > maxVersion {
		return forged("manifest of version %d", m.Version)
	}
	for i, root := range m.Roots {
		if root.Name == "" || i > 0 && m.Roots[i-1].Name >= root.Name {
			return forged("manifest: tree %q is out of order", root.Name)
		}
	}
	return nil
}
