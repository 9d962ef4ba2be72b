// Command steps stores and saves a block for each line that it reads.
package main

import (
	"bufio"
	"fmt"
	"os"
)

func main() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		fmt.Println("stored", lines.Text())
		save(lines.Text())
	}
}

//go:noinline
func save(block string) { fmt.Println("saved", block) }
