package wiring_test

import (
	"fmt"

	"example.org/changeover/x/changeover/wiring"
)

// An application does this where it would have called LoadLatestVersion.
func ExampleInstall() {
	app := newApp() // an ordinary application, whose state is not loaded yet
	changeover, err := wiring.Install(wiring.Config{
		App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: app.Keys,
		Modules: app.Modules, Basics: app.Basics, Configurator: app.Configurator,
		Handlers: wiring.DefaultHandlers(app.BaseApp),

		Staking: app.Staking, Distribution: &app.Distribution, Slashing: &app.Slashing,
		Evidence: app.Evidence, Consensus: &app.Consensus, Accounts: &app.Accounts, Bank: app.Bank,
	})
	if err != nil {
		panic(err)
	}
	if err := changeover.Load(); err != nil {
		panic(err)
	}
	fmt.Println("new stores:", changeover.Stores())
	// Output: new stores: [changeover]
}

// Wrong wiring is refused with its remedy.
func ExampleInstall_mistake() {
	_, err := wiring.Install(wiring.Config{})
	fmt.Println(err)
	// Output: the wiring of x/changeover is wrong: the field Config.App is nil: set it
}
