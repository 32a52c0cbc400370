"""Creation of a consortium by organizations that exchange only public files."""
