# Bug 408: `FRESHET_BACKUPS_AWS_PROFILE` was refused

**How it showed.** Found by the review of `72a49042`. backups.md allows any variable behind that prefix, but this one was an unknown setting.

**The cause.** The backups' settings went straight to `object_store`, which knows no profiles.

**The fix.** That profile gives the credentials, and any region or endpoint that no other such variable does. The SDK's usual chain is not used, since it would prefer the cluster's own `AWS_` variables.

**The test** is `the_profile_of_the_backups_overrides_the_variables_of_the_cluster`, which fails without the fix.
