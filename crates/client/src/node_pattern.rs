//! The nodes that a client may call although it was not given their URLs.

use std::str::FromStr;

#[derive(Debug, thiserror::Error)]
#[error("give a pattern for nodes such as http://10.0.1.*:4437")]
pub struct BadNodePattern;

/// A URL such as `http://10.0.1.*:4437`. A `*` stands for one part of a name or an address, or for a port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodePattern(String);

impl NodePattern {
    pub fn matches(&self, url: &str) -> bool {
        matches(self.0.as_bytes(), url.to_ascii_lowercase().as_bytes())
    }
}

fn matches(pattern: &[u8], text: &[u8]) -> bool {
    match pattern.split_first() {
        None => text.is_empty(),
        Some((b'*', rest)) => {
            let part = text.iter().take_while(|&&it| it.is_ascii_alphanumeric() || it == b'-');
            (1..=part.count()).any(|length| matches(rest, &text[length..]))
        }
        Some((first, rest)) => text.first() == Some(first) && matches(rest, &text[1..]),
    }
}

impl FromStr for NodePattern {
    type Err = BadNodePattern;

    fn from_str(text: &str) -> Result<Self, BadNodePattern> {
        let pattern = text.strip_suffix('/').unwrap_or(text);
        let address = pattern.strip_prefix("http://").or(pattern.strip_prefix("https://"));
        let is_allowed = |it: char| it.is_ascii_alphanumeric() || "_.*:[]-".contains(it);
        match address {
            Some(address) if !address.is_empty() && address.chars().all(is_allowed) => {
                Ok(Self(pattern.to_ascii_lowercase()))
            }
            _ => Err(BadNodePattern),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_star_stands_for_one_part_and_reaches_no_other_host_or_scheme() {
        let pattern: NodePattern = "https://node-*.example.com:4437/".parse().unwrap();
        assert!(pattern.matches("https://Node-7.example.com:4437"));
        for url in [
            "http://node-7.example.com:4437",
            "https://node-7.example.com:44370",
            "https://node-.example.com:4437",
            "https://node-7.other.example.com:4437",
            "https://node-7@x.example.com:4437",
            "https://node-7/.example.com:4437",
        ] {
            assert!(!pattern.matches(url), "{url}");
        }
        for text in ["*", "10.0.0.*", "http://", "http://10.0.0.0/8"] {
            assert!(text.parse::<NodePattern>().is_err(), "{text}");
        }
    }
}
