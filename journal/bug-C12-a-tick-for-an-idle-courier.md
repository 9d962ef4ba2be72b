# C12. The doctor gave a tick for a courier that would not do the work

With `--config`, the doctor never asked which clients that courier keeps, and passed an account too poor to rescue a packet. It now lists them by the courier's own code, and warns of each live one that is left out, or whose chain is not served. With rescue on it warns below 24 million gas.
`TestTheDoctorNamesAClientThatTheCourierWillNotKeep` and `TestTheDoctorNamesAnAccountTooPoorToRescueAnyPacket` show it. The doctor takes up to 10 s longer where a host has very many clients.
