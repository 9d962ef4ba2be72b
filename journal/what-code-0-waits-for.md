# What code 0 waits for: a receipt, or the block
