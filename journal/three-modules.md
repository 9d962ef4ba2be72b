# Three modules, and what a chain may import

**The problem.** The repository was one Go module with 65 public packages. A chain that imported the library had a browser driver in its
module graph, and six of the fields of `node.Options` served only to make a node lie. Nothing kept imports running one way.

**The split.** The library is at the root, and `operator/` and `lab/` are modules that reach it by `replace`. Each began as a copy of the
one `go.mod` and was tidied. `go version -m` showed every dependency of the seven programs at the same version before and after.

The gain in dependencies is smaller than we expected. The library lost three: chromedp, cdproto and a JSON package. Almost all the rest
are the SDK's own. Interchain Security and ibc-go stay in the graph, though a chain with no provider does not link the first. What the split
does give is that the next dependency of the laboratory or the tool cannot reach a chain, and that the compiler refuses an import in the wrong direction.

- **Go's rule for `internal/` goes by path, and not by module,** so `operator/` and `lab/` still use the root's. The price is that the three share one
  version and are built from one checkout. `go install` cannot fetch the tool for as long as its `go.mod` has a `replace`.
- **Larkspur stays in the library's `internal/`,** because the tests of the module and the node run it. The linter keeps it out of everything else.
- **There is no `go.work`.** A workspace builds with the highest version that any member asks for, so the library would be tested with versions
  that a chain does not get. `examples/adopter` had one, and now depends on the library as [the guide](../docs/adopting.md) says.
  The cost is that `./...` stops at each module's edge, which the Makefile hides.

**The fault hooks** are in `internal/standard/nodehooks`, and travel in the context of the command that starts the node. We considered two other ways, and built neither.
A field of `node.Options` with an internal type can still be filled in by a chain, one member at a time. A public package for tests could be imported by anyone.
`node/nodetest` remains, with no hook in it: the laboratory forges the archive's messages, whose types are in `node/internal`. The types that
pass between the standard and the fast node went to `node/internal/seam`, and `store` is now two functions over `internal/fast/multistore`.

**The linter's rules** are in `.golangci.yml`. Each of the eight was seen to refuse an import that was planted for it.

**The release** is the tool alone, since a chain builds its own daemon. `make release` was run in two folders, with two empty build caches,
one with Git's history and one without, and with different `GOFLAGS`. The checksums were the same for both platforms. That was on one machine.
