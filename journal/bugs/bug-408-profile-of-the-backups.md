# Bug 408: `FRESHET_BACKUPS_AWS_PROFILE` was refused

**How it showed.** Found by the review of `72a49042`. backups.md allows any variable behind that prefix, but this one was an unknown setting.

**The cause.** The backups' settings went straight to `object_store`, which knows no profiles.

**The fix.** That profile gives the credentials, and any region or endpoint that no other such variable does. The SDK's usual chain is not used, since it would prefer the cluster's own `AWS_` variables.

**The test** is `the_profile_of_the_backups_overrides_the_variables_of_the_cluster`, which fails without the fix.

**A later independent check.** With two stores, backups went to the profile's endpoint, whatever the cluster's own variables said. The backups' own endpoint variable came before the profile.

**A later independent check.** Backups through a profile, with a plain endpoint or a services section, went only to the profile's store, though the cluster's variables named another. The restore worked, and an unknown profile was refused.
