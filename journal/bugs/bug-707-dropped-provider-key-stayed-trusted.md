# Bugs 707, 709 and 763: an identity provider's keys and rules

**Fixed.** **Found by** a tester of the operator's tools, with a provider of its own.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| 707 | Tokens of a withdrawn key worked for good, if the provider published no key at all | A set without a usable key counted as an outage. | Any well-formed set replaces the keys. | `a_provider_that_publishes_no_key_has_none_that_is_trusted` |
| 707 | The same if the provider moved its keys. The new key's tokens got 503. | The discovery document was read once. | Each fetch reads it, and uses the last URL only if that fails. | `the_keys_are_fetched_from_where_the_discovery_document_last_had_them` |
| 709 | A new key's first token got a final 401, in 5 of 5 rotations | Any fetch in the last 2 s counted, and one client with an old token kept those going. | 401 needs a fetch that began after a token had named that very key. | `a_key_is_refused_for_good_only_after_a_fetch_that_has_looked_for_it` |
| 763 | `read,write=_freshet/subscriptions/{sub}/` was accepted, and granted nothing | The guard against a claim that spells `_freshet` also caught the operator's own text. | The guard spares a rule whose fixed beginning has that prefix. | `a_rule_whose_own_text_names_the_reserved_prefix_grants_it` |

**The cost.** A fetch is two requests, and not one. A token with a key that does not exist gets one 503 before its 401.
