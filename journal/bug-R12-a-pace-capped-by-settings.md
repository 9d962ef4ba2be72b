# R12. A node's own settings cap the pace that it measures

Found by the internal test of plain use, January 2027 (user/6). A node with a shorter `timeout_commit` than the validators' says `catching up` late in each block: for its first dozen blocks, and for good if it has `create_empty_blocks = false`.
`Clock.noteGap` caps the pace at the setting then. It cannot tell idling from a slow pace, so a fix must also tell it, and the marked test, whether a block changed the app hash.
Open: not yet tried. `TestANodesOwnSettingOfIdlingDoesNotCapTheChainsPace` shows it.
