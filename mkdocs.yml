site_name: Lockstep
site_dir: target/site
use_directory_urls: false
exclude_docs: site/
strict: true
validation:
  omitted_files: warn
  unrecognized_links: warn
  anchors: warn
hooks: [docs/site/hooks.py]
extra_css: [tables.css]
theme:
  name: readthedocs
  highlightjs: false
markdown_extensions:
  - pymdownx.superfences
  - toc:
      permalink: true
      # This gives the anchors that repository hosts give, so one link serves both.
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}
plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options: {show_source: false, show_if_no_docstring: true}
# The hooks make the navigation from the README's table of pages.
