//! Finds names in Rust tokens. Unlike a syntax tree, tokens include the arguments of macros.

use proc_macro2::{Delimiter, Spacing, TokenStream, TokenTree};

/// A path as it is written, such as `crate::wal::Slot` or a lone identifier.
pub(crate) struct WrittenPath {
    pub segments: Vec<String>,
    pub line: usize,
    /// Whether it follows a `.`, or a `::` that ends something other than a path.
    pub is_member: bool,
    /// What is in the parentheses that follow it, if any do.
    pub arguments: Option<TokenStream>,
}

/// Every path in `tokens`, at any depth, in the order of the text. Keywords count as paths.
pub(crate) fn paths(tokens: TokenStream) -> Vec<WrittenPath> {
    let tokens = Vec::from_iter(tokens);
    let mut found: Vec<WrittenPath> = Vec::new();
    for (index, token) in tokens.iter().enumerate() {
        let before = &tokens[..index];
        match token {
            TokenTree::Ident(name) => match (before_separator(before), found.last_mut()) {
                (Some([.., TokenTree::Ident(_)]), Some(path)) => {
                    path.segments.push(name.to_string());
                }
                (separated, _) => found.push(WrittenPath {
                    segments: vec![name.to_string()],
                    line: name.span().start().line,
                    is_member: separated.is_some() || ends_with_dot(before),
                    arguments: None,
                }),
            },
            TokenTree::Group(group) => {
                if let ([.., TokenTree::Ident(_)], Some(path)) = (before, found.last_mut())
                    && group.delimiter() == Delimiter::Parenthesis
                {
                    path.arguments = Some(group.stream());
                }
                found.extend(paths(group.stream()));
            }
            TokenTree::Punct(_) | TokenTree::Literal(_) => {}
        }
    }
    found
}

/// If `tokens` end with `::`, the tokens before that.
fn before_separator(tokens: &[TokenTree]) -> Option<&[TokenTree]> {
    let [rest @ .., TokenTree::Punct(first), TokenTree::Punct(second)] = tokens else {
        return None;
    };
    (first.as_char() == ':' && first.spacing() == Spacing::Joint && second.as_char() == ':')
        .then_some(rest)
}

/// Whether `tokens` end with the `.` of a field or method, as opposed to `..`.
fn ends_with_dot(tokens: &[TokenTree]) -> bool {
    let is_dot = |token: &&TokenTree| matches!(token, TokenTree::Punct(p) if p.as_char() == '.');
    tokens.iter().rev().take_while(is_dot).count() == 1
}
