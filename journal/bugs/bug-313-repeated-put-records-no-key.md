# Bug 313: an operator's repeated `PUT` ties a subscription to no key

**Found by** the review of `72a49042`. An operator repeated the `PUT` of a tenant's subscription from 0.1.0, as the upgrade says. It got 200, and the webhook went on after the key was retired.

**The cause.** Only a `PUT` with the creator's subject recorded a key.

**The fix.** A subscription without a key takes that of any caller who may repeat its `PUT`. Its subject and tenant stay, so a revocation of the creator still pauses it. It costs nothing.

An identity provider's keys are [still not recorded](bug-234-retired-keys-subscription.md): a node cannot tell a routine rotation from a leak. A revocation of the subject ends such a subscription.

**The test** is `an_operators_put_ties_a_subscription_without_a_key_to_the_operators_key`.

**An independent trial** of the first fix. The script gives 0.

**A subscription without a key** went on after any retirement, until its `PUT` was repeated. The rule now names the good case: the node trusts the recorded key, or none is recorded and the node has an identity provider.
So one from 0.1.0, one that was made before the cluster asked for tokens, and one of a provider that has been removed, all wait for their `PUT`. The same test covers the first.

**The limit.** A provider's rotation and its answer to a leak look the same, so neither pauses anything. With a provider, a subscription from 0.1.0 also looks like one of the provider's. After a leak, the operator revokes the subjects.

**That last case is closed by refusing.** A subscription now records that its token was a provider's. One with neither that mark nor a key runs only in a cluster that 0.1.0 cannot have created, which has a life.
A restored or copied cluster has one too, but pauses every subscription until its `PUT` anyway. 0.1.0 left the key's field out, where later releases write `null`. That does not help, since each of them writes `null` with its first save.
The test is `a_subscription_without_a_key_passes_for_a_providers_only_if_0_1_0_cannot_have_made_it`.
