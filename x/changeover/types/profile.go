package types

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"

	"example.org/changeover/handoff"
)

const (
	// Accepted is the state of a resignation that no longer waits.
	Accepted = "accepted"
	// maxReplaced bounds what a block reads of one validator's past.
	maxReplaced = 16
)

// Over is who a validator is, given what a plan or its listing says. A list from before an edit cannot undo it, and a vote can still choose a new value.
func (p Profile) Over(listed Identity) Identity {
	if listed.Details = p.Details; slices.Contains(p.Name.Replaced, listed.Name) {
		listed.Name = p.Name.Value
	}
	if slices.Contains(p.Payee.Replaced, strings.ToLower(listed.Payee)) { // an address may be written in capitals
		listed.Payee = p.Payee.Value
	}
	return listed
}

// Set puts a value in place of the listed one, and of those before. An empty one changes nothing.
func (o *Override) Set(value, listed string) {
	if value == "" {
		return
	}
	latest := slices.Compact([]string{cmp.Or(o.Value, listed), listed})
	replaced := append(slices.DeleteFunc(o.Replaced, func(old string) bool { return slices.Contains(latest, old) }), latest...)
	o.Value, o.Replaced = value, replaced[max(0, len(replaced)-maxReplaced):]
}

// State is [Accepted], or why it waits.
func (r Resignation) State() string {
	if r.Time != nil {
		return Accepted
	}
	return r.Waits
}

// Update takes the fields that an edit changes, if there is one.
func (d Details) Update(edit *Details) Details {
	pick := func(was, next string) string {
		if edit == nil || next == stakingtypes.DoNotModifyDesc {
			return was
		}
		return next
	}
	return Details{
		Identity: pick(d.Identity, edit.GetIdentity()), Website: pick(d.Website, edit.GetWebsite()),
		SecurityContact: pick(d.SecurityContact, edit.GetSecurityContact()), Details: pick(d.Details, edit.GetDetails()),
	}
}

// A Consented message has a validator's consensus key behind it, besides its sender.
type Consented interface {
	sdk.Msg
	sdk.HasValidateBasic
	// Consenting gives the consent itself, and not a copy.
	Consenting() *Consent
	// Text is what the key attests.
	Text(chainID string) []byte
}

// Consenting is for [Consented].
func (m *MsgEditValidator) Consenting() *Consent { return &m.Consent }

// Consenting is for [Consented].
func (m *MsgResign) Consenting() *Consent { return &m.Consent }

// Text is for [Consented].
func (m *MsgEditValidator) Text(chainID string) []byte {
	changes, _ := (&MsgEditValidator{Name: m.Name, Payee: m.Payee, Details: m.Details}).Marshal() // it has only strings
	return fmt.Appendf(m.Consent.text("edit", chainID, m.Sender), "changes %X\n", sha256.Sum256(changes))
}

// Text is for [Consented].
func (m *MsgResign) Text(chainID string) []byte {
	return m.Consent.text("resignation", chainID, m.Sender)
}

func (c Consent) text(purpose, chainID, sender string) []byte {
	return fmt.Appendf(nil, "changeover %s\nchain %s\nvalidator %s\nsender %s\ntime %d.%09d\n", purpose, chainID, c.Validator, sender, c.Time.Unix(), c.Time.Nanosecond())
}

// ValidateBasic checks no signature, since it runs before any fee is paid.
func (m *MsgResign) ValidateBasic() error { return m.Consent.validate(m.Sender) }

// ValidateBasic has the limits of x/staking, but for the identity, which a block reads here.
func (m *MsgEditValidator) ValidateBasic() error {
	if m.Name == "" && m.Payee == "" && m.Details == nil {
		return ErrOwnChange.Wrap("it changes nothing: give a name, a payee or details")
	}
	if _, err := sdk.AccAddressFromBech32(m.Payee); err != nil && m.Payee != "" {
		return ErrOwnChange.Wrapf("the payee: %s", err)
	}
	line := func(field, text string, most int) error {
		if len(text) > most {
			return fmt.Errorf("the %s has %d bytes, and may have %d", field, len(text), most)
		}
		return checkLine(field, text)
	}
	d := Details{}.Update(m.Details)
	if err := cmp.Or(line("name", m.Name, MaxNameBytes), line("identity", d.Identity, MaxNameBytes), line("website", d.Website, stakingtypes.MaxWebsiteLength),
		line("security contact", d.SecurityContact, stakingtypes.MaxSecurityContactLength), line("description", d.Details, stakingtypes.MaxDetailsLength)); err != nil {
		return ErrOwnChange.Wrap(err.Error())
	}
	return m.Consent.validate(m.Sender)
}

func (c Consent) validate(sender string) error {
	if _, err := sdk.AccAddressFromBech32(sender); err != nil {
		return ErrOwnChange.Wrapf("the sender: %s", err)
	}
	if raw, err := sdk.ConsAddressFromBech32(c.Validator); err != nil || len(raw) != len(handoff.Address{}) {
		return ErrOwnChange.Wrapf("%q is not a consensus address: `query changeover signers` has each validator's", c.Validator)
	}
	return nil
}

func validateProfiles(profiles []Profile, resignations []Resignation) error {
	malformed := func(address []byte) bool { return len(address) != len(handoff.Address{}) }
	if slices.ContainsFunc(profiles, func(p Profile) bool { return malformed(p.Address) }) ||
		slices.ContainsFunc(resignations, func(r Resignation) bool { return malformed(r.Address) }) {
		return errors.New("a profile or a resignation has a malformed address")
	}
	return nil
}
