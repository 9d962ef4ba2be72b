package tree

import "cmp"

// A store that has just been imported must at once replay a hundred blocks or more, and much of that work is to read
// and unpack the chunks that they touch. The importer has unpacked them all, so it hands on those most worth keeping.

// smallLeafBytes marks the chunks that are most often needed for the memory they take. They hold accounts, balances and indexes.
const smallLeafBytes = 200

// KeepPages has the importer fill a cache for the store that will be opened with these options. Call it before any Add.
func (im *Importer) KeepPages(options Options) {
	im.chunks.cache = newCache(options.withDefaults().cacheBytes(0))
}

// keeps reports whether a chunk, which is not verified yet, claims to be of small leaves, and would find room.
func (im *Importer) keeps(chunk []byte) bool {
	d := decoder{rest: chunk}
	_, leaves, length := d.height(), d.number(), d.number()
	length = cmp.Or(length, int64(len(d.rest)))
	return !d.failed && !isIndexChunk(chunk) && length/smallLeafBytes < leaves && im.chunks.cache.hasRoom()
}

// Inherit takes the pages of the importer that made the store. They are found by place and checksum, so none can be stale.
func (db *DB) Inherit(finished *Importer) {
	for e := range finished.chunks.cache.all {
		db.chunks.cache.add(e)
	}
}
