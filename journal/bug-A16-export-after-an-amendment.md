# A16. `export` failed once the latest handoff had changed no validator

Found by an internal tester of the operator's tools. After a list was amended for its pay alone, the guide's command said "name another node". No node could help, and the client still needed the earlier handoff.

The default was the latest handoff of any kind. It is now the latest that changed a key or a power. If none did, or `--height` names one that did not, the command says that no client needs it.

`TestAHandoffThatChangedNoValidatorIsPassedOver` fails if only the latest is tried. The fix costs one header for each handoff that is passed over.
