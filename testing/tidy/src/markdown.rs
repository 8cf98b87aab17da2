//! The parts of a Markdown document that refer to something: links, code and headings.

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

#[derive(Default)]
pub(crate) struct Document {
    /// The line and destination of each link and image.
    pub links: Vec<(usize, String)>,
    /// The line and text of each code span, and of each line of a code block.
    pub code: Vec<(usize, String)>,
    /// The fragment by which a link reaches each heading.
    pub fragments: Vec<String>,
}

impl Document {
    pub fn parse(text: &str) -> Self {
        let mut document = Self::default();
        let mut heading = None;
        let mut in_code_block = false;
        for (event, range) in Parser::new_ext(text, Options::ENABLE_TABLES).into_offset_iter() {
            let line = || text[..range.start].matches('\n').count() + 1;
            if let (Event::Text(part) | Event::Code(part), Some(heading)) = (&event, &mut heading) {
                String::push_str(heading, part);
            }
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    document.links.push((line(), dest_url.into_string()));
                }
                Event::Start(Tag::Heading { .. }) => heading = Some(String::new()),
                Event::End(TagEnd::Heading(_)) => {
                    document.fragments.extend(heading.take().as_deref().map(fragment));
                }
                Event::Start(Tag::CodeBlock(_)) => in_code_block = true,
                Event::End(TagEnd::CodeBlock) => in_code_block = false,
                Event::Code(code) => document.code.push((line(), code.into_string())),
                Event::Text(code) if in_code_block => {
                    document.code.extend((line()..).zip(code.lines().map(String::from)));
                }
                _ => {}
            }
        }
        document
    }
}

/// GitHub's fragment for a heading: lower case, hyphens for spaces, and no other punctuation.
fn fragment(heading: &str) -> String {
    let mut fragment = heading.to_lowercase().replace(' ', "-");
    fragment.retain(|c| c.is_alphanumeric() || c == '-' || c == '_');
    fragment
}
