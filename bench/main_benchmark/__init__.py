"""`runner main`: many users read genes and genomes while machines fail."""
