//! Listing one of a provider's own pages. The ordinary listings of `object_store` hide where those end.

use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::path::{DELIMITER, Path};

use crate::ListedPage;

pub(super) struct PageLister {
    pub client: Box<dyn PaginatedListStore>,
    /// The store's folder in its bucket.
    pub prefix: Path,
}

impl PageLister {
    /// See [`Store::list_one_page`](crate::Store::list_one_page).
    pub async fn list(&self, folder: &str, after: &str) -> object_store::Result<ListedPage> {
        let in_bucket = |key: &str| {
            Path::from_iter(self.prefix.parts().chain(Path::from(key).parts())).to_string()
        };
        let folder = Some(in_bucket(folder)).filter(|it| !it.is_empty()).map(|it| it + DELIMITER);
        let mut options = PaginatedListOptions { offset: Some(in_bucket(after)), ..<_>::default() };
        loop {
            let PaginatedListResult { result, page_token } =
                self.client.list_paginated(folder.as_deref(), options.clone()).await?;
            let paths =
                result.objects.iter().filter_map(|it| it.location.prefix_match(&self.prefix));
            let keys = paths.map(|parts| Path::from_iter(parts).to_string());
            // Some stores ignore the key to start after, as Azure's emulator does.
            let keys = Vec::from_iter(keys.filter(|key| after < key.as_str()));
            options.page_token = page_token.filter(|token| !token.is_empty());
            let is_last = options.page_token.is_none();
            if is_last || !keys.is_empty() {
                return Ok(ListedPage { keys, is_last });
            }
        }
    }
}
