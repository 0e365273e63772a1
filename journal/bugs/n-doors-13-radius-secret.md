# N-doors-13. The steps after a break-in left the access points' secret

**Found by** an independent test of upkeep (T35-2, T35-3, T35-4). The exposed secret still moved phones, and a new one was never delivered. The steps also offered a `skip` that `can-stop` refuses.

**Cause.** No flag replaced it, and the fingerprint left it out.

**Mend.** `--new-radius-secret`, and the secret is in the locator's fingerprint. The manual says that `skip` needs `stop_all`.

`TestTheRadiusSecretIsReplacedWhenAskedAndChangesTheLocatorsFingerprint`
