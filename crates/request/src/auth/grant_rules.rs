//! The rules that turn an identity provider's claims into rights, as `--oidc-grant` states them:
//! `read,append=users/{sub}/`, or `admin if groups=operators`.

use std::str::FromStr;

use freshet_core::StreamName;
use serde_json::Value;

use super::grant::{Permissions, Right, Scope};

/// The most scopes that one rule makes out of claims that are lists.
const MAX_SCOPES_PER_RULE: usize = 256;

#[derive(Clone, Debug)]
pub struct GrantRule {
    effect: RuleEffect,
    /// A claim, and a value that it must have or include for the rule to apply.
    condition: Option<(String, String)>,
}

#[derive(Clone, Debug)]
enum RuleEffect {
    Streams(Vec<Right>, ScopeTemplate),
    Admin,
    Metrics,
}

/// A scope with the names of claims in braces.
#[derive(Clone, Debug)]
struct ScopeTemplate {
    start: String,
    /// Each claim, with the text that follows it.
    claims: Vec<(String, String)>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "give rights and a scope, as in 'read,append=users/{{sub}}/', or else `admin` or `metrics`; and \
     perhaps a condition, as in 'admin if groups=operators'"
)]
pub struct BadGrantRule;

impl FromStr for GrantRule {
    type Err = BadGrantRule;

    fn from_str(text: &str) -> Result<Self, BadGrantRule> {
        let (effect, condition) = match text.trim().split_once(" if ") {
            Some((effect, condition)) => {
                let (claim, value) = condition.trim().split_once('=').ok_or(BadGrantRule)?;
                (effect.trim(), Some((claim.to_owned(), value.to_owned())))
            }
            None => (text.trim(), None),
        };
        let effect = match effect {
            "admin" => RuleEffect::Admin,
            "metrics" => RuleEffect::Metrics,
            _ => {
                let (rights, scope) = effect.split_once('=').ok_or(BadGrantRule)?;
                let rights = rights.split(',').map(|it| serde_json::from_value(it.into()).ok());
                let rights = Option::from_iter(rights).ok_or(BadGrantRule)?;
                RuleEffect::Streams(rights, ScopeTemplate::parse(scope).ok_or(BadGrantRule)?)
            }
        };
        Ok(Self { effect, condition })
    }
}

impl GrantRule {
    fn applies_to(&self, claims: &Value) -> bool {
        self.condition.as_ref().is_none_or(|(claim, wanted)| {
            // OAuth puts all of a token's scopes in one string, with spaces between them.
            let is_list = ["scope", "scp"].contains(&claim.as_str());
            let includes = |value: &String| is_list && value.split(' ').any(|it| it == wanted);
            claim_values(claims, claim).iter().any(|value| value == wanted || includes(value))
        })
    }
}

impl ScopeTemplate {
    fn parse(text: &str) -> Option<Self> {
        let mut pieces = text.split('{');
        let start = pieces.next()?.to_owned();
        let claim = |piece: &str| piece.split_once('}').map(|(a, b)| (a.to_owned(), b.to_owned()));
        let claims: Vec<_> = pieces.map(claim).collect::<Option<_>>()?;
        let example = claims.iter().fold(start.clone(), |text, (_, after)| text + "x" + after);
        let is_valid = example.parse::<Scope>().is_ok() && !example.contains('}');
        is_valid.then_some(Self { start, claims })
    }

    /// The scopes for each combination of the claims' values. Users often choose those values, so one
    /// that could reach beyond its own segment of a name makes no scope.
    fn expand(&self, claims: &Value) -> Vec<Scope> {
        let mut texts = vec![self.start.clone()];
        for (claim, after) in &self.claims {
            let mut values = claim_values(claims, claim);
            values.retain(|value| !value.is_empty() && !value.contains(['/', '*']));
            let longer = |text| values.iter().map(move |value| format!("{text}{value}{after}"));
            texts = texts.into_iter().flat_map(longer).take(MAX_SCOPES_PER_RULE).collect();
        }
        let is_meant = self.claims.is_empty() || self.start.starts_with(StreamName::SYSTEM_PREFIX);
        texts.retain(|text| is_meant || !format!("{text}/").starts_with(StreamName::SYSTEM_PREFIX));
        texts.into_iter().filter_map(|text| text.try_into().ok()).collect()
    }
}

/// What the rules allow a token with these claims.
pub(super) fn permissions_from(rules: &[GrantRule], claims: &Value) -> Permissions {
    let mut permissions = Permissions::default();
    let mut scopes = Vec::new();
    for rule in rules.iter().filter(|rule| rule.applies_to(claims)) {
        match &rule.effect {
            RuleEffect::Admin => permissions.admin = true,
            RuleEffect::Metrics => permissions.metrics = true,
            RuleEffect::Streams(rights, template) => {
                for scope in template.expand(claims) {
                    scopes.extend(rights.iter().map(|&right| (right, scope.clone())));
                }
            }
        }
    }
    Permissions { scopes: scopes.into(), ..permissions }
}

/// The values of a claim, as text: none, one, or those of a list. Dots in its name lead into objects,
/// unless a claim has that very name, as one that is named by a URL does.
pub(super) fn claim_values(claims: &Value, name: &str) -> Vec<String> {
    let nested = || name.split('.').try_fold(claims, |object, key| object.get(key));
    let text = |value: &Value| match value {
        Value::String(text) => Some(text.clone()),
        Value::Number(_) | Value::Bool(_) => Some(value.to_string()),
        _ => None,
    };
    match claims.get(name).or_else(nested) {
        Some(Value::Array(values)) => values.iter().filter_map(text).collect(),
        value => Vec::from_iter(value.and_then(text)),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn permissions(rule: &str, claims: Value) -> Permissions {
        permissions_from(&[rule.parse().unwrap()], &claims)
    }

    #[test]
    fn a_list_makes_a_scope_for_each_of_its_values() {
        let claims = json!({"org": {"id": 7}, "https://example.com/teams": ["a", "b"]});
        let rights = permissions("read,trim={org.id}/{https://example.com/teams}/", claims);
        let allow = |right, name| rights.allow(right, &StreamName::new(name).unwrap());
        assert!(allow(Right::Read, "7/a/x") && allow(Right::Trim, "7/b/x"));
        assert!(!allow(Right::Read, "7/c/x") && !allow(Right::Append, "7/a/x"));
    }

    #[test]
    fn no_value_of_a_claim_reaches_beyond_its_own_segment() {
        for value in ["*", "", "a/b", "..", "_freshet"] {
            for rule in ["read={name}", "read={name}/"] {
                assert!(permissions(rule, json!({"name": value})).scopes.is_empty(), "{value}");
            }
        }
        assert!(permissions("read=users/{absent}", json!({})).scopes.is_empty());
    }

    #[test]
    fn a_rule_whose_own_text_names_the_reserved_prefix_grants_it() {
        let rights = permissions("read=_freshet/subscriptions/{sub}/", json!({"sub": "ann"}));
        let allow = |name| rights.allow(Right::Read, &StreamName::new(name).unwrap());
        assert!(allow("_freshet/subscriptions/ann/mail") && !allow("_freshet/subscriptions/bob/x"));
    }

    #[test]
    fn a_condition_wants_a_whole_value_or_a_whole_oauth_scope() {
        let claims = json!({"groups": ["not ops", "dev"], "scope": "openid streams:admin"});
        let holds = |it| permissions(&format!("admin if {it}"), claims.clone()).admin;
        assert!(holds("groups=dev") && holds("scope=streams:admin"));
        assert!(!holds("groups=ops") && !holds("scope=streams") && !holds("absent=dev"));
    }

    #[test]
    fn a_slip_does_not_make_a_rule() {
        for slip in ["read", "red=a/", "read=", "read=a/{sub", "read=a}/", "admin=*", "admin if x"]
        {
            assert!(slip.parse::<GrantRule>().is_err(), "{slip}");
        }
    }
}
