//! The page's files, which are part of the binary.

pub struct Asset {
    pub content_type: &'static str,
    pub body: &'static str,
}

/// Both pages begin as this. Its script tells them apart by their address.
pub const INDEX: Asset =
    Asset { content_type: "text/html; charset=utf-8", body: include_str!("../assets/index.html") };

/// What is served as `/assets/NAME`.
pub fn asset(name: &str) -> Option<Asset> {
    macro_rules! one_of {
        ($($content_type:literal: $($file:literal),+;)+) => {
            match name {
                $($($file => Some(Asset {
                    content_type: $content_type,
                    body: include_str!(concat!("../assets/", $file)),
                }),)+)+
                _ => None,
            }
        };
    }
    one_of! {
        "image/svg+xml": "icon.svg";
        "text/css; charset=utf-8": "charts.css", "page.css";
        "text/javascript; charset=utf-8":
            "api.js", "charts.js", "cluster.js", "dom.js", "events.js", "format.js", "job.js", "main.js",
            "parts.js", "tip.js", "workers.js";
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_file_in_the_folder_is_served_and_nothing_else() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/assets")).unwrap() {
            let name = file.unwrap().file_name().into_string().unwrap();
            assert_eq!(asset(&name).is_some(), name != "index.html", "{name}");
        }
        assert!(asset("../Cargo.toml").is_none());
    }
}
